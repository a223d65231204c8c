package bulk

import (
	"cmp"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	clientupload "github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Globs are patterns for the files and folders that a store leaves out.
//
// A glob matches the end of a path below the source, a whole name at a time, so "nodekey" and "config/*.json" match at any depth. "**" is
// any number of names. One that begins with a slash matches from the top of the source. One that ends with a slash matches only folders.
//
// A pattern's owner means to keep something private. So where it may mean something else, nothing is stored, and the error says why.
type Globs []glob

type glob struct {
	text        string
	names       []string
	fromTop     bool
	onlyFolders bool
}

var (
	// quoted matches what stands for one character, and so can be no syntax of another tool's.
	quoted = regexp.MustCompile(`\\[^\pL\pN.]|\[(\\.|[^\]\[])+\]`)
	// foreignSyntax has what shells, rsync, rclone and git take for syntax, and [path.Match] for plain text.
	foreignSyntax = []struct {
		*regexp.Regexp
		advice string
	}{
		{regexp.MustCompile(`[{}|,;\r\n]|[@!+*?]\(| \*`), "give each alternative an --exclude of its own"},
		{regexp.MustCompile(`\[`), "write a class as a range, such as [0-9]"},
		{regexp.MustCompile(`(^|/)\.\.(/|$)|^~/`), "give the path below the folder that you store"},
		{regexp.MustCompile(`[^/]\*\*|\*\*[^/]`), "** must be a whole name, as in 'data/**/*.key'"},
		{regexp.MustCompile(`^!|^[-+] `), "a pattern can only leave files out, and takes no sign"},
		{regexp.MustCompile(`^\^|\$$|\\`), "it is no regular expression, and folders are divided by /"},
		{regexp.MustCompile(`^[\s'"]|[\s'"]$`), "it has a space or a quote at one end"},
	}
)

// ParseGlobs refuses a pattern that it does not understand.
func ParseGlobs(patterns []string) (Globs, error) {
	var globs Globs
	for _, pattern := range patterns {
		slashed := filepath.ToSlash(pattern)
		bare := quoted.ReplaceAllString(slashed, "x")
		for _, syntax := range foreignSyntax {
			if syntax.MatchString(bare) {
				return nil, rpc.Errorf(rpc.Usage, "--exclude %q is not understood: %s. To match such a character itself, put it in brackets", pattern, syntax.advice)
			}
		}
		slashed = quoted.ReplaceAllStringFunc(slashed, func(one string) string {
			if class, negated := strings.CutPrefix(one, "[!"); negated { // as a shell has it
				return "[^" + class
			}
			return one
		})
		g := glob{pattern, namesIn(slashed), strings.HasPrefix(slashed, "/"), strings.HasSuffix(slashed, "/")}
		if len(g.names) == 0 || hasEmptyRange(slashed) || slices.ContainsFunc(g.names, func(name string) bool { _, err := path.Match(name, ""); return err != nil }) {
			return nil, rpc.Errorf(rpc.Usage, "--exclude %q is not a pattern such as '*.key' or 'config/'", pattern)
		}
		globs = append(globs, g)
	}
	return globs, nil
}

var classRange = regexp.MustCompile(`([^\[^])-([^\]])`)

// hasEmptyRange reports whether a pattern has a class such as [z-a].
func hasEmptyRange(pattern string) bool {
	return slices.ContainsFunc(quoted.FindAllString(pattern, -1), func(class string) bool {
		return slices.ContainsFunc(classRange.FindAllStringSubmatch(class, -1), func(ends []string) bool { return ends[1] > ends[2] })
	})
}

func namesIn(path string) []string {
	return slices.DeleteFunc(strings.Split(filepath.ToSlash(path), "/"), func(name string) bool { return name == "" || name == "." })
}

// match takes a path below the source.
func (globs Globs) match(name string, isFolder bool) bool {
	return slices.ContainsFunc(globs, func(g glob) bool { return g.match(namesIn(name), isFolder) })
}

func (g glob) match(names []string, isFolder bool) bool {
	if g.onlyFolders && !isFolder {
		return false
	} else if g.fromTop {
		return matchNames(g.names, names)
	}
	return matchNames(append([]string{"**"}, g.names...), names)
}

// above returns the names that lead to a source, as a pattern that is written from outside it would have them.
func (g glob) above(source string) []string {
	if absolute, err := filepath.Abs(source); err == nil && g.fromTop {
		source = absolute
	}
	return namesIn(source)
}

// checkSource refuses an argument that a pattern names, as when a shell has expanded "node/*". But a wildcard cannot be meant for
// a folder that is all there is to store, as "cache/**" for "/var/cache/node", or ".*" for "~/.bitcoin".
func (globs Globs) checkSource(source string, isFolder, isAlone bool) error {
	for _, g := range globs {
		names := g.above(source)
		if isFolder && (len(names) == 0 || filepath.Base(source) == "." || isAlone && len(g.names) == 1 && strings.ContainsAny(g.names[0], "*?[")) {
			continue
		} else if isFolder && isAlone && len(g.names) > 1 && strings.Trim(g.names[len(g.names)-1], "*") == "" {
			g.names = g.names[:len(g.names)-1]
		}
		if g.match(names, isFolder) || !isFolder && g.match(namesIn(source), false) || g.namesOtherwise(source, isFolder) {
			return rpc.Errorf(rpc.Usage, "it is not stored, since --exclude %q matches this argument itself. Leave the argument out, or give a folder as FOLDER/. to store what is in it", g.text)
		}
	}
	return nil
}

// beginsWithAnyName is true of "*/*.log", which is not meant for a folder that the user has not typed.
func (g glob) beginsWithAnyName() bool { return !g.fromTop && g.names[0] == "*" }

// namesOtherwise reports whether a pattern of several names matches an argument that is spelled from elsewhere, or through a link.
func (g glob) namesOtherwise(source string, isFolder bool) bool {
	typed, resolved := clientupload.PathsOnDisk(source)
	if len(g.names) < 2 || g.beginsWithAnyName() || resolved == "" {
		return false
	}
	return g.match(namesIn(typed), isFolder) || g.match(namesIn(resolved), isFolder) || g.throughLinks(resolved).match(namesIn(resolved), isFolder)
}

// writtenFromAbove returns the patterns that may reach into a folder from above it, as "node/config" does into "node".
// The pattern may spell that folder otherwise: from higher up, or with links followed.
func (globs Globs) writtenFromAbove(source string) (reaching []reachingGlob) {
	typed, resolved := clientupload.PathsOnDisk(source)
	add := func(g glob, above []string) {
		if len(g.names) > 1 && !(glob{names: g.names, fromTop: g.fromTop}).match(above, true) {
			reaching = append(reaching, reachingGlob{g, slices.Clip(above)})
		}
	}
	for _, g := range globs {
		if add(g, g.above(source)); !g.beginsWithAnyName() {
			add(g, namesIn(typed))
			add(g, namesIn(resolved))
		}
		add(g.throughLinks(resolved), namesIn(resolved))
	}
	return reaching
}

var globSyntax = regexp.MustCompile(`[*?[\\]`)

// throughLinks returns the pattern as a whole path, with the links in its start followed. It has no names if none of that is on the disk.
// It stops once it is in the source, since a pattern that names a link there means only that link.
func (g glob) throughLinks(source string) glob {
	start, whole := "", glob{text: g.text, fromTop: true, onlyFolders: g.onlyFolders}
	if g.fromTop {
		start = "/"
	}
	_, resolved := clientupload.PathsOnDisk(cmp.Or(start, "."))
	for i := 0; i < len(g.names) && resolved != source && !isUnder(resolved, source); i++ {
		start += g.names[i] + "/"
		if _, resolved = clientupload.PathsOnDisk(filepath.FromSlash(strings.TrimSuffix(start, "/"))); resolved == "" {
			break
		}
		whole.names = append(namesIn(globSyntax.ReplaceAllString(resolved, `\$0`)), g.names[i+1:]...)
	}
	return whole
}

type reachingGlob struct {
	glob
	source []string
}

// checkNotMeant refuses a path that no pattern leaves out, if one would do so with the folders above the source.
func checkNotMeant(globs []reachingGlob, name string, isFolder bool) error {
	for _, g := range globs {
		if g.match(append(g.source, namesIn(name)...), isFolder) {
			return rpc.Errorf(rpc.Usage, "it is not stored, since --exclude %q may be meant for it. A pattern matches only below the folder that you store: write %q", g.text, "/"+name)
		}
	}
	return nil
}

var errAllExcluded = rpc.Errorf(rpc.Usage, "--exclude leaves out all that is in this folder")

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
