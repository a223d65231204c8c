// Holdfast keeps files alive on strangers' machines. It is one program for
// clients, hosts and keepers: see `holdfast --help`.
package main

import (
	"os"

	"github.com/ferrowood/holdfast/internal/app/cli"
)

func main() { os.Exit(cli.Main()) }
