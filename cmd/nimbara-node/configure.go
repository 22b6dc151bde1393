package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/node/storagenode"
)

// maxTokenInput bounds a token that is read from standard input.
const maxTokenInput = 1 << 20

const defaultStatusAddress = "127.0.0.1:7778"

type configFlag struct {
	name, usage string
	field       *string
}

func listConfigFlags(config *storagenode.Config) []configFlag {
	return []configFlag{
		{"token", "join token from the network's operator; - reads it from standard input", &config.JoinToken},
		{"address", "HOST:PORT at which clients reach this node", &config.Address},
		{"allocation", "disk space that the node may use, such as 1TB or 500GiB", &config.Allocation},
		{
			"listen-address",
			"local HOST:PORT (default: the port of --address on every interface)",
			&config.ListenAddress,
		},
		{"status-address", "loopback HOST:PORT of the status page and /metrics; empty disables them", &config.StatusAddress},
		{"send-limit", "bytes a second that the node may send, such as 5MB (default: 0, no limit)", &config.SendLimit},
		{"payout-address", "where the network's operator sends the pay, such as an IBAN", &config.PayoutAddress},
		{"contact", "how the network's operator reaches you, such as an e-mail address", &config.Contact},
	}
}

func addConfigFlags(command *cobra.Command) {
	for _, flag := range listConfigFlags(new(storagenode.Config)) {
		command.Flags().String(flag.name, "", flag.usage)
	}
}

// applyConfigFlags copies the flags that were given to config, and counts them.
func applyConfigFlags(command *cobra.Command, config *storagenode.Config) (flagCount int, err error) {
	for _, flag := range listConfigFlags(config) {
		if parsed := command.Flags().Lookup(flag.name); parsed.Changed {
			*flag.field = parsed.Value.String()
			flagCount++
		}
	}
	for _, name := range []string{"allocation", "send-limit"} {
		if text := command.Flags().Lookup(name).Value.String(); text != "" {
			if _, err := settings.ParseBytes(text); err != nil {
				return 0, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	if config.JoinToken == "-" {
		input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxTokenInput))
		if err != nil {
			return 0, fmt.Errorf("read the token from standard input: %w", err)
		}
		config.JoinToken = strings.TrimSpace(string(input))
	}
	return flagCount, nil
}

func warnOfSmallAllocation(command *cobra.Command, config storagenode.Config) {
	if notice := config.CheckAllocation(); notice != nil {
		command.PrintErrf("Warning: %s by default. %s %s\n", notice.Reason, notice.Meaning, notice.Action)
	}
}

func newInitCommand() *cobra.Command {
	command := newNodeCommand(
		"init",
		"Create the identity and the configuration of a new node",
		func(command *cobra.Command, dataDirectory string) error {
			config := storagenode.Config{StatusAddress: defaultStatusAddress}
			if _, err := applyConfigFlags(command, &config); err != nil {
				return err
			}
			id, err := storagenode.Init(dataDirectory, config)
			if err != nil {
				return err
			}
			warnOfSmallAllocation(command, config)
			_, err = fmt.Fprintf(
				command.OutOrStdout(),
				"Created node %s\nStart it with: nimbara-node run --data-dir %q\n",
				id,
				dataDirectory,
			)
			return err
		},
	)
	command.Use += " --token TOKEN --address HOST:PORT --allocation SIZE"
	addConfigFlags(command)
	command.Flags().Lookup("status-address").DefValue = defaultStatusAddress
	for _, name := range []string{"token", "address", "allocation"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newConfigureCommand() *cobra.Command {
	command := newNodeCommand(
		"configure",
		"Change the address, the allocation or another setting",
		func(command *cobra.Command, dataDirectory string) error {
			config, err := storagenode.LoadConfig(dataDirectory)
			if err != nil {
				return err
			}
			flagCount, err := applyConfigFlags(command, &config)
			if err != nil {
				return err
			}
			if flagCount == 0 {
				return errors.New("no setting given, expected a flag such as --address or --allocation")
			}
			if err := storagenode.SaveConfig(dataDirectory, config); err != nil {
				return err
			}
			warnOfSmallAllocation(command, config)
			_, err = fmt.Fprintln(command.OutOrStdout(), "Saved. The change takes effect when the node next starts.")
			return err
		},
	)
	addConfigFlags(command)
	return command
}
