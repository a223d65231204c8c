package bulk

import (
	"os"
	"strings"
	"testing"
)

func TestTheSearchForSecretsIsToldAFilesFolderHoweverItIsNamed(t *testing.T) {
	dir := tree{"keyring-test/a.info": "1"}.write(t)
	check(t, os.Symlink("keyring-test", dir+"/linked"))
	for folder, paths := range map[string]string{".": "keyring-test/. linked linked/a.info", "keyring-test": ". a.info", "linked": ". a.info"} {
		t.Chdir(dir + "/" + folder)
		for path := range strings.FieldsSeq(paths) {
			job := new(Store)
			if got := job.fileNameOf(job.uploadOf(job.expand(t.Context(), path, true)[0])); !strings.HasSuffix(got, "/keyring-test/a.info") {
				t.Errorf("%s in %s is judged as %s", path, folder, got)
			}
		}
	}
}
