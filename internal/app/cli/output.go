package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func wantsJSON(cmd *cobra.Command) bool {
	on, _ := cmd.Root().PersistentFlags().GetBool("json")
	return on
}

// printJSON prints one line, in one write.
func printJSON(cmd *cobra.Command, v any) error { return writeJSON(cmd.OutOrStdout(), v) }

func writeJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// printResult prints v if JSON was asked for, and else the text.
func printResult(cmd *cobra.Command, v any, format string, args ...any) error {
	if wantsJSON(cmd) {
		return printJSON(cmd, v)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format, args...)
	return err
}

// printTable prints each item as JSON if that was asked for, and else a table. Tabs part the columns of the heading and of each row.
func printTable[T any](cmd *cobra.Command, heading string, items []T, row func(T) string) error {
	if wantsJSON(cmd) {
		for _, item := range items {
			if err := printJSON(cmd, item); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, heading)
	for _, item := range items {
		fmt.Fprintln(table, row(item))
	}
	return table.Flush()
}
