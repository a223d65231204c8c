package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			version, platform := "unknown", runtime.GOOS+"/"+runtime.GOARCH
			if build, ok := debug.ReadBuildInfo(); ok {
				version = build.Main.Version
			}
			return printResult(cmd, map[string]string{"version": version, "go": runtime.Version(), "platform": platform},
				"holdfast %s (%s, %s)\n", version, runtime.Version(), platform)
		},
	}
}
