package clustercmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
)

const restoreInstructions = `Garbage collection, audits and accounting are paused. Once the coordinators run and the nodes are online:
  nimbara admin reconcile
  nimbara admin at-risk --below 29
  nimbara admin set audit.paused=false accounting.paused=false gc.paused=false
`

type restoreOptions struct {
	backupDirectory, outputDirectory string
	revocationPaths                  []string
	backup.RestoreOptions
}

func newRestoreCommand(directory *string) *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore --backup BACKUP --output OUTPUT",
		Short: "Write a new bundle for each coordinator, with the metadata of a backup",
		Long: "Write a new bundle for each coordinator, with the metadata of a backup and the secrets in --dir.\n\n" +
			"Changes after the backup are lost, and the old coordinators stop once they learn of the new ones.\n" +
			"--dir and the backup are not modified.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.restoreCluster(command, *directory) },
	}
	command.Flags().StringVar(&options.backupDirectory, "backup", "", "directory that \"nimbara admin backup\" wrote")
	command.Flags().StringVar(&options.outputDirectory, "output", "", "empty or new directory for the secrets and the bundles; it replaces --dir in later commands")
	command.Flags().StringToStringVar(&options.Members, "coordinator", nil, "NAME=HOST:PORT of a coordinator (repeat; default: those of the backup)")
	command.Flags().Uint32Var(&options.AliasGap, "alias-gap", backup.DefaultAliasGap, "node aliases to skip; at least the number of nodes that joined after the backup")
	command.Flags().Uint64Var((*uint64)(&options.PreviousIncarnation), "after-incarnation", 0,
		"cluster incarnation to supersede, if an earlier restore or override ran with a clock that was ahead")
	command.Flags().StringArrayVar(&options.revocationPaths, "revocations", nil,
		clustersetup.RevocationFileName+" of an admin bundle outside --dir (repeat)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("backup"), command.MarkFlagRequired("output")))
	return command
}

// loadRevocations reads the files of --revocations and of the bundles in directory.
func (options *restoreOptions) loadRevocations(command *cobra.Command, directory string) error {
	bundledNames, err := fs.Glob(os.DirFS(directory), "*/"+clustersetup.RevocationFileName)
	if err != nil {
		return err
	}
	paths := options.revocationPaths
	for _, name := range bundledNames {
		paths = append(paths, filepath.Join(directory, name))
	}
	if len(paths) == 0 {
		command.Println("Revocations and suspensions after the backup are undone, unless you pass --revocations.")
	}
	for _, path := range paths {
		revocations, err := clustersetup.LoadRevocations(path)
		if err != nil {
			return err
		}
		command.Printf("Keeping the revocations of %s.\n", path)
		options.Revocations.MergeEntries(revocations)
	}
	return nil
}

func (options *restoreOptions) writeAdminBundle(authority *clustersetup.Authority, name string) error {
	directory := filepath.Join(options.outputDirectory, string(pki.RoleAdmin))
	err := authority.WriteBundle(directory, newBundle(authority, pki.RoleAdmin, name))
	if err != nil {
		return err
	}
	return clustersetup.AddRevocations(directory, options.Revocations)
}

func (options *restoreOptions) restoreCluster(command *cobra.Command, directory string) error {
	authority, err := clustersetup.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if err := options.loadRevocations(command, directory); err != nil {
		return err
	}
	options.WallTime = time.Now()
	restorer, err := backup.NewRestorer(options.backupDirectory, authority, options.RestoreOptions)
	if err != nil {
		return err
	}
	if err := clustersetup.CreateEmptyDirectory(options.outputDirectory); err != nil {
		return err
	}
	if err := options.writeAdminBundle(authority, restorer.SelectAdminName()); err != nil {
		return err
	}
	for _, member := range replication.ListMembers(authority.Members) {
		bundleDirectory := filepath.Join(options.outputDirectory, member.Name)
		if err := authority.WriteBundle(bundleDirectory, newBundle(authority, pki.RoleCoordinator, member.Name)); err != nil {
			return err
		}
		if err := restorer.RestoreCoordinator(command.Context(), filepath.Join(bundleDirectory, clustersetup.DataDirectoryName), member.Name); err != nil {
			return fmt.Errorf("restore coordinator %s: %w", member.Name, err)
		}
		command.Printf("Move %s to the host of %s.\n", bundleDirectory, member.Address)
	}
	command.Print(restoreInstructions)
	return authority.Save(options.outputDirectory)
}
