package settings

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Settings of accounting. Prices are in millionths of the currency, and a month is 30 days.
var (
	AccountingPaused = defineBool(Definition{
		Name: "accounting.paused", Default: "false",
		Help: "Freezes pay, charges and the usage behind quotas. The first interval afterwards covers the pause.",
	})
	AccountingInterval = defineDuration(Definition{
		Name: "accounting.interval", Default: "15m", Development: "5s",
		Help: "Time between two samples of what each node and account holds.",
	}, 100*time.Millisecond)
	AccountingPeriod = defineDuration(Definition{
		Name: "accounting.period", Default: "32d",
		Help: "A ledger period closes with the first interval that makes it at least this long.",
	}, time.Second)
	AccountingCalendarMonths = defineBool(Definition{
		Name: "accounting.calendar_months", Default: "true",
		Help: "Closes the ledger period at the end of each calendar month in UTC.",
	})
	AccountingCurrency = define(Definition{
		Name: "accounting.currency", Default: "USD",
		Help: "Three-letter label of the amounts. Changing it converts nothing.",
	}, parseCurrency)
	NodePayPerTBMonth = define(Definition{
		Name: "accounting.node_pay_per_tb_month", Default: "1.50",
		Help: "Pay for holding 10^12 bytes of pieces for 30 days.",
	}, ParsePrice)
	NodePayPerTBServed = define(Definition{
		Name:    "accounting.node_pay_per_tb_served",
		Default: "2.00",
		Help: "Pay for serving 10^12 bytes to customers or to repair. Above the download price, an owner profits from " +
			"downloading.",
	}, ParsePrice)
	HeldPayPerTB = define(Definition{
		Name: "accounting.held_pay_per_tb", Default: "3.00",
		Help: "Limit of a node's held pay per 10^12 bytes of its peak holdings: the cost of repairing them.",
	}, ParsePrice)
	HeldPayPercent = defineInt(Definition{
		Name: "accounting.held_pay_percent", Default: "50",
		Help: "Percentage of a node's pay in each period that is withheld, until its held pay reaches the limit.",
	}, 0, 100)
	DeferredPayLimit = defineDuration(Definition{
		Name: "accounting.deferred_pay_limit", Default: "24h",
		Help: "Unserving time that a node is paid for once it recovers. Thirty paid hours renew one hour of it.",
	}, 0)
	PricePerTBDownload = define(Definition{
		Name: "accounting.price_per_tb_download", Default: "7.00",
		Help: "Charge for downloading 10^12 bytes through a gateway, counted in whole stripes.",
	}, ParsePrice)
	PricePerTBMonth = define(Definition{
		Name: "accounting.price_per_tb_month", Default: "6.00",
		Help: "Charge for storing 10^12 bytes of objects for 30 days.",
	}, ParsePrice)
	PricePerMillionSegmentsMonth = define(Definition{
		Name: "accounting.price_per_million_segments_month", Default: "5.00",
		Help: "Charge for storing a million segments for 30 days.",
	}, ParsePrice)
)

const priceFractionDigits = 6

var (
	currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)
	pricePattern    = regexp.MustCompile(`^([0-9]{1,12})(?:\.([0-9]{1,6}))?$`)
)

func parseCurrency(text string) (string, error) {
	if !currencyPattern.MatchString(text) {
		return "", errors.New("invalid currency, expected three capital letters such as USD")
	}
	return text, nil
}

// ParsePrice converts a decimal number to millionths without rounding.
func ParsePrice(text string) (uint64, error) {
	match := pricePattern.FindStringSubmatch(text)
	if match == nil {
		return 0, errors.New(
			"invalid price, expected a form such as 1.50, with at most 12 digits before the point and 6 after it",
		)
	}
	return strconv.ParseUint(match[1]+match[2]+strings.Repeat("0", priceFractionDigits-len(match[2])), 10, 64)
}
