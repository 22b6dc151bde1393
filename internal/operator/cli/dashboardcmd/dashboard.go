// Package dashboardcmd defines "nimbara dashboard".
package dashboardcmd

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/dashboard"
)

const defaultPasswordFileName = "dashboard-password"

type options struct {
	listenAddress, passwordFile, certificateFile, keyFile string
}

// NewCommand returns the "dashboard" command.
func NewCommand() *cobra.Command {
	var flags options
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the operator's read-only web dashboard",
		Long:  "Serve the operator's read-only web dashboard.\n\n" + config.ClientVariable + " must name a viewer bundle's configuration file.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return flags.serveDashboard(command) },
	}
	command.Flags().StringVar(
		&flags.listenAddress,
		"listen",
		"127.0.0.1:7190",
		"HOST:PORT; any host other than loopback requires --tls-certificate",
	)
	command.Flags().StringVar(
		&flags.passwordFile,
		"password-file",
		"",
		"file with the password, created if missing (default: "+defaultPasswordFileName+" beside $"+config.ClientVariable+")",
	)
	command.Flags().StringVar(&flags.certificateFile, "tls-certificate", "", "PEM certificate chain for HTTPS")
	command.Flags().StringVar(&flags.keyFile, "tls-key", "", "PEM private key for HTTPS")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

func (flags options) serveDashboard(command *cobra.Command) error {
	client, err := config.LoadAdmin()
	if err != nil {
		return err
	}
	if client.CheckRole(pki.RoleAdmin) == nil {
		cli.NewLogger().Warn(`this bundle can change the cluster; use one from "nimbara cluster join --role viewer"`)
	}
	scheme := "http"
	var certificate *tls.Certificate
	if flags.certificateFile != "" {
		loaded, err := tls.LoadX509KeyPair(flags.certificateFile, flags.keyFile)
		if err != nil {
			return fmt.Errorf("load --tls-certificate %s and --tls-key %s: %w",
				flags.certificateFile, flags.keyFile, err)
		}
		scheme = "https"
		certificate = &loaded
	}
	listener, err := dashboard.Listen(flags.listenAddress, certificate)
	if err != nil {
		return err
	}
	defer listener.Close()
	passwordFile := cmp.Or(
		flags.passwordFile, filepath.Join(filepath.Dir(os.Getenv(config.ClientVariable)), defaultPasswordFileName),
	)
	password, err := dashboard.LoadOrCreatePassword(passwordFile)
	if err != nil {
		return err
	}
	coordinators, err := client.NewRouter()
	if err != nil {
		return err
	}
	defer coordinators.Close()
	operator := admin.New(coordinators)
	pages, err := dashboard.New(dashboard.Config{
		Password:     password,
		GetOverview:  operator.GetOverview,
		GetNodeAudit: operator.GetNodeAudit,
		FindAtRisk:   operator.FindAtRisk,
	})
	if err != nil {
		return err
	}
	command.Printf("Dashboard: %s://%s/\nLog in with any user name and the password in %s\n",
		scheme, listener.Addr(), passwordFile)
	return pages.Serve(command.Context(), listener)
}
