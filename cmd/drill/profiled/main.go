// Profiled is holdfast with the drill's profiler, which the product does not link. Give it to a drill
// as --holdfast, or run it in holdfast's place, with DRILL_PROFILE set to a folder.
package main

import (
	"os"

	"github.com/ferrowood/holdfast/internal/app/cli"
	"github.com/ferrowood/holdfast/internal/drill/usage"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

func main() {
	guard.Contain()
	usage.ProfileIfAsked("holdfast")
	os.Exit(cli.Main())
}
