// Holdfast keeps files alive on strangers' machines. It is one program for
// clients, hosts and keepers: see `holdfast --help`.
package main

import (
	"os"

	"github.com/ferrowood/holdfast/internal/app/cli"
	"github.com/ferrowood/holdfast/internal/system/dns"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

func main() {
	guard.Contain()
	dns.SkipSilentServers()
	os.Exit(cli.Main())
}
