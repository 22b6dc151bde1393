package settings

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// Settings of node selection.
var (
	PlacementRegionCap = defineInt(Definition{
		Name:    "placement.region_cap",
		Default: "14",
		Help:    "Most healthy pieces of a segment in one region. With too few usable regions it relaxes to an even split.",
	}, 1, ids.TotalPieces)
	PlacementOwnerCap = defineInt(Definition{
		Name: "placement.owner_cap", Default: "6",
		Help: "Most healthy pieces of a segment with one owner. With too few owners it relaxes to an even split.",
	}, 1, ids.TotalPieces)
	PlacementRetainedCaps = define(Definition{
		Name: "placement.retained_caps",
		Help: "REGION_CAP,OWNER_CAP[,END_TIME]: relaxed caps that define health until 7 days after the fleet has " +
			"outgrown them. The cluster sets it.",
	}, parseRetainedCaps)
	PlacementDistinctSubnets = defineBool(Definition{
		Name: "placement.distinct_subnets", Default: "true", Development: "false",
		Help: "Allows one healthy piece of a segment per IPv4 /24 or IPv6 /64.",
	})
	PlacementUnvettedShare = defineFloat(Definition{
		Name: "placement.unvetted_share", Default: "0.05",
		Help: "Largest fraction of new pieces for unvetted nodes, unless vetted nodes are too few.",
	}, 0, 1)
)

// RetainedCaps is the value of PlacementRetainedCaps. A cap of 0 is not relaxed.
type RetainedCaps struct {
	Region, Owner int
	// EndsAt is zero while the fleet needs the caps.
	EndsAt time.Time
}

// String returns the text of the setting.
func (caps RetainedCaps) String() string {
	switch {
	case caps.Region == 0 && caps.Owner == 0:
		return ""
	case caps.EndsAt.IsZero():
		return fmt.Sprintf("%d,%d", caps.Region, caps.Owner)
	default:
		return fmt.Sprintf("%d,%d,%s", caps.Region, caps.Owner, caps.EndsAt.Format(time.RFC3339))
	}
}

func parseRetainedCaps(text string) (caps RetainedCaps, err error) {
	if text == "" {
		return caps, nil
	}
	fields := strings.Split(text, ",")
	if len(fields) < 2 || len(fields) > 3 {
		return caps, fmt.Errorf("the value has %d fields, expected REGION_CAP,OWNER_CAP[,END_TIME]", len(fields))
	}
	for index, domainCap := range []*int{&caps.Region, &caps.Owner} {
		*domainCap, err = strconv.Atoi(fields[index])
		if err != nil || *domainCap < 0 || *domainCap > ids.TotalPieces {
			return caps, fmt.Errorf("a cap is %q, expected an integer from 0 to %d", fields[index], ids.TotalPieces)
		}
	}
	if len(fields) == 3 {
		caps.EndsAt, err = time.Parse(time.RFC3339, fields[2])
	}
	return caps, err
}
