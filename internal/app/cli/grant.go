package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

const ownKeySteps = `  holdfast operator new-key reader.toml explorer.pem                      # the operator
  holdfast operator add --dir network --public-key ID explorer            # the admin
  holdfast operator accept explorer.pem explorer.grant explorer.toml      # the operator`

func newOperatorNewKey() *cobra.Command {
	return &cobra.Command{
		Use:   "new-key READER-CONFIG KEY-FILE",
		Short: "Make a key of your own, for an admin to admit",
		Long: `Make a key for the network of a reader's config or an invitation, and print its ID. The
admin admits that ID and sends back a grant, so no secret leaves this machine.`,
		Example: ownKeySteps,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			reader, err := config.LoadClient(args[0])
			if err != nil {
				return usagef("%v", err)
			} else if err := checkIsNew(args[1]); err != nil {
				return err
			}
			key := identity.NewAnyone(reader.Network)
			if err := config.WriteKeyFile(args[1], key); err != nil {
				return err
			}
			return printResult(cmd, map[string]any{"id": key.ID(), "key": args[1]}, "%v\n", key.ID())
		},
	}
}

func newOperatorAccept() *cobra.Command {
	return &cobra.Command{
		Use:     "accept KEY-FILE GRANT CONFIG",
		Short:   "Make an operator's config from your key and the admin's grant",
		Long:    "Make an operator's config from your key and the admin's grant. The config holds the key,\nso keep it secret. The other two files are then no longer needed.",
		Example: ownKeySteps,
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := config.LoadKeyFile(args[0])
			if err != nil {
				return usagef("%v", err)
			}
			operator, err := config.AcceptGrant(args[1], key)
			if err != nil {
				return usagef("%v", err)
			} else if err := checkIsNew(args[2]); err != nil {
				return err
			} else if err := operator.Save(args[2]); err != nil {
				return err
			}
			return printResult(cmd, map[string]any{"id": key.ID(), "config": args[2]}, "%v  %s\n", key.ID(), args[2])
		},
	}
}

func checkIsNew(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return usagef("%s exists already: choose another name", path)
	}
	return nil
}

// admitKey ends `operator add --public-key`.
func admitKey(cmd *cobra.Command, network *admin.Network, key string, grant identity.Grant, path string, owner *identity.ID) error {
	id, err := identity.ParseID(key)
	if err != nil {
		return usagef("--public-key takes the ID that `holdfast operator new-key` printed: %v", err)
	} else if err := network.AdmitKey(id, grant, path, owner); err != nil {
		return err
	}
	return printResult(cmd, map[string]any{"id": id, "grant": path}, "%v  %s\n", id, path)
}
