package storagenode

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// The entries of a data directory.
const (
	configFileName     = "node.toml"
	identityFileName   = "identity.key"
	clusterFileName    = "cluster.id"
	sessionFileName    = "session.json"
	snapshotFileName   = "status.json"
	scrubFileName      = "scrub.json"
	pieceDirectoryName = "pieces"
)

// minAllocation holds a few of the largest pieces and the compaction reserve.
const minAllocation = 16 << 20

// minSendLimit is 2 Mbit/s in bytes a second, which leaves a margin over the rate that audits of service require.
const minSendLimit = 250_000

// Config is the content of a node's configuration file.
type Config struct {
	// JoinToken is an encoded jointoken.Token. The node trusts its CA for as long
	// as it runs; its secret is needed only until the node has joined.
	JoinToken string `toml:"join_token" comment:"Issued by the network's operator. Keep it private."`
	// Address is the HOST:PORT at which clients reach the node.
	Address string `toml:"address" comment:"HOST:PORT at which clients reach this node."`
	// ListenAddress defaults to Address if that is a loopback address, and
	// otherwise to its port on every interface.
	ListenAddress string `toml:"listen_address" comment:"Local HOST:PORT, if it differs from the port of address on every interface."`
	// Allocation is a byte count such as "1TB".
	Allocation string `toml:"allocation" comment:"Disk space that the node may use, such as 1TB or 500GiB."`
	// StatusAddress is empty, or the loopback HOST:PORT of the status page.
	StatusAddress string `toml:"status_address" comment:"Loopback HOST:PORT of the status page. Empty disables it."`
	// SendLimit is empty, or a byte count per second such as "5MB".
	SendLimit string `toml:"send_limit,omitempty" comment:"Bytes a second that the node may send, such as 5MB."`
	// PayoutAddress is empty, or valid for fleet.ValidatePayoutAddress.
	PayoutAddress string `toml:"payout_address,omitempty" comment:"Where the network's operator sends the pay."`
	// Contact is valid for fleet.ValidateContact.
	Contact string `toml:"contact,omitempty" comment:"How the network's operator reaches the owner."`
}

// Validate returns an error that names the first invalid key.
func (config Config) Validate() error {
	if _, err := jointoken.Parse(config.JoinToken); err != nil {
		return fmt.Errorf("join_token: %w", err)
	}
	host, err := parseHost(config.Address)
	if err != nil {
		return fmt.Errorf("address: %w", err)
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		return fmt.Errorf("address %q has no host, expected the name or IP address that clients dial", config.Address)
	}
	if config.ListenAddress != "" {
		if _, err := parseHost(config.ListenAddress); err != nil {
			return fmt.Errorf("listen_address: %w", err)
		}
	}
	if config.StatusAddress != "" {
		host, err := parseHost(config.StatusAddress)
		if err != nil {
			return fmt.Errorf("status_address: %w", err)
		}
		if !isLoopbackHost(host) {
			return fmt.Errorf("status_address %q is not a loopback address, expected a form such as 127.0.0.1:7778",
				config.StatusAddress)
		}
	}
	if _, err := config.parseSendLimit(); err != nil {
		return err
	}
	if err := fleet.ValidatePayoutAddress(config.PayoutAddress); err != nil {
		return err
	}
	if err := fleet.ValidateContact(config.Contact); err != nil {
		return err
	}
	_, err = config.parseAllocation()
	return err
}

// parseSendLimit returns 0 for no limit.
func (config Config) parseSendLimit() (int64, error) {
	limit, err := settings.ParseStoredBytes(cmp.Or(config.SendLimit, "0"))
	if err != nil {
		return 0, fmt.Errorf("send_limit: %w", err)
	}
	if limit != 0 && limit < minSendLimit {
		return 0, fmt.Errorf("send_limit %q is %d bytes a second, expected at least %dkB, or 0 for no limit",
			config.SendLimit, limit, minSendLimit/1000)
	}
	return limit, nil
}

func (config Config) parseAllocation() (int64, error) {
	allocation, err := settings.ParseStoredBytes(config.Allocation)
	if err != nil {
		return 0, fmt.Errorf("allocation: %w", err)
	}
	if allocation < minAllocation {
		return 0, fmt.Errorf("allocation %q is %d bytes, expected at least %dMiB",
			config.Allocation, allocation, minAllocation>>20)
	}
	return allocation, nil
}

func (config Config) getListenAddress() string {
	if config.ListenAddress != "" {
		return config.ListenAddress
	}
	host, port, _ := net.SplitHostPort(config.Address)
	if isLoopbackHost(host) {
		return config.Address
	}
	return ":" + port
}

// parseHost returns the host of address after checking its port.
func parseHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("%q is not HOST:PORT", address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("port of %q is %q, expected 1 to 65535", address, port)
	}
	return host, nil
}

func isLoopbackHost(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// LoadConfig reads the configuration of the node in dataDirectory, without
// validating its values.
func LoadConfig(dataDirectory string) (config Config, err error) {
	err = tomlfile.Load(filepath.Join(dataDirectory, configFileName), &config)
	if errors.Is(err, fs.ErrNotExist) {
		return config, newNotInitializedError(dataDirectory, configFileName)
	}
	return config, err
}

// SaveConfig validates and replaces the configuration. A running node reads it at
// its next start.
func SaveConfig(dataDirectory string, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if _, err := checkTokenCluster(dataDirectory, config); err != nil {
		return err
	}
	return tomlfile.Save(filepath.Join(dataDirectory, configFileName), config)
}
