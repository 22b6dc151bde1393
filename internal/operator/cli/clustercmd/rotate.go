package clustercmd

import (
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

func newRotateCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "rotate",
		Short: "Add a new master key and certificate authority to the secrets, once every coordinator is upgraded",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := clustersetup.LoadAuthority(*directory)
			if err != nil {
				return err
			}
			generation, err := authority.AddGeneration(time.Now())
			if err != nil {
				return err
			}
			if err := authority.Save(*directory); err != nil {
				return err
			}
			command.Printf(`Generation %d is added. Next:
1. Replace the offline copy of %s: the earlier one will decrypt no object.
2. Install the files of "nimbara cluster renew --output DIR" on each coordinator, and restart it.
3. Do the same for every other bundle.
4. Run "nimbara admin secrets activate".
`, generation, filepath.Join(*directory, clustersetup.AuthorityFileName))
			return nil
		},
	}
}
