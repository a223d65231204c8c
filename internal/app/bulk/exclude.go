package bulk

import (
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Globs are patterns for the files and folders that a store leaves out.
//
// A glob matches the end of a path, a whole name at a time, so "nodekey" and "config/*.json" match at any depth. "**" is any number of names.
// One that begins with a slash matches from the top of the folder that is stored, or a whole absolute path. One that ends with a slash matches only folders.
type Globs []glob

type glob struct {
	names       []string
	fromTop     bool
	onlyFolders bool
}

// ParseGlobs refuses a pattern that could match nothing, since its owner means to keep something private.
func ParseGlobs(patterns []string) (Globs, error) {
	var globs Globs
	for _, pattern := range patterns {
		slashed := filepath.ToSlash(pattern)
		g := glob{namesIn(slashed), strings.HasPrefix(slashed, "/"), strings.HasSuffix(slashed, "/")}
		for i, name := range g.names {
			g.names[i] = strings.ReplaceAll(name, "[!", "[^") // as a shell has it
		}
		if len(g.names) == 0 || slices.ContainsFunc(g.names, func(name string) bool { _, err := path.Match(name, ""); return err != nil }) {
			return nil, rpc.Errorf(rpc.Usage, "--exclude %q is not a pattern such as '*.key' or 'config/'", pattern)
		}
		globs = append(globs, g)
	}
	return globs, nil
}

func namesIn(slashed string) []string {
	return slices.DeleteFunc(strings.Split(slashed, "/"), func(name string) bool { return name == "" || name == "." })
}

// match takes a file's path as it is opened, and its name within the folder that is stored, if it is in one.
func (globs Globs) match(filePath, name string, isFolder bool) bool {
	if len(globs) == 0 {
		return false
	}
	whole := namesIn(filepath.ToSlash(filePath))
	return slices.ContainsFunc(globs, func(g glob) bool {
		switch {
		case g.onlyFolders && !isFolder:
			return false
		case g.fromTop:
			absolute, _ := filepath.Abs(filePath)
			return matchNames(g.names, namesIn(name)) || matchNames(g.names, namesIn(filepath.ToSlash(absolute)))
		}
		return matchNames(append([]string{"**"}, g.names...), whole)
	})
}

func matchNames(patterns, names []string) bool {
	if len(patterns) == 0 {
		return len(names) == 0
	} else if patterns[0] == "**" {
		return matchNames(patterns[1:], names) || len(names) > 0 && matchNames(patterns, names[1:])
	} else if len(names) == 0 {
		return false
	}
	matches, _ := path.Match(patterns[0], names[0]) // [ParseGlobs] has checked it.
	return matches && matchNames(patterns[1:], names[1:])
}
