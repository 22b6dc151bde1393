package dashboard

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

var (
	//go:embed assets/*.html
	templateFiles embed.FS
	//go:embed assets/style.css
	styleSheet string
	//go:embed assets/update.js
	updateScript string

	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"getStyleSheet":    func() template.CSS { return template.CSS(styleSheet) },
		"getUpdateScript":  func() template.JS { return template.JS(updateScript) },
		"listMemberStates": listMemberStates,
		"formatSize":       formatBytes[uint64],
		"formatCount":      formatCount[uint64],
		"formatInt":        formatCount[int],
		"formatBytes":      formatBytes[int64],
		"formatSeconds":    admin.FormatSeconds,
		"formatTime":       func(at time.Time) string { return at.UTC().Format(time.DateTime) + " UTC" },
	}).ParseFS(templateFiles, "assets/*.html"))
)

// page is the data of layout.html.
type page struct {
	Title string
	// ReceivedAt is the time of the data, or zero if there is none.
	ReceivedAt time.Time
	// RefreshSeconds is 0 for a page that does not reload.
	RefreshSeconds int
	Error          error
	// ErrorDetail is the technical cause of Error, or empty.
	ErrorDetail string
	// IsOutdated holds if Content may no longer be true.
	IsOutdated bool
	// IsPaused holds if the viewer has stopped the updates.
	IsPaused bool
	Content  any
}

// checkCurrent returns an error if the overview may no longer be true.
func (latest *snapshot) checkCurrent() error {
	if age := time.Since(latest.receivedAt); latest.pollErr == nil && age > maxDataAge {
		return fmt.Errorf("the coordinators have not answered for %s", admin.FormatSeconds(age.Seconds()))
	}
	return latest.pollErr
}

// newPage returns a page without Content.
func (latest *snapshot) newPage(title string) page {
	result := page{Title: title, ReceivedAt: latest.receivedAt, Error: latest.checkCurrent()}
	if result.Error != nil && !latest.receivedAt.IsZero() {
		result.IsOutdated = true
		result.Error = fmt.Errorf("this page shows outdated data: %w", result.Error)
	}
	return result
}

func writePage(response http.ResponseWriter, statusCode int, templateName string, data page) {
	var body bytes.Buffer
	if err := templates.ExecuteTemplate(&body, templateName, data); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.WriteHeader(statusCode)
	_, _ = body.WriteTo(response) // It fails only if the client has disconnected.
}

func formatCount[Number int | uint64 | float64](count Number) string {
	return humanize.Comma(int64(count))
}

func formatBytes[Number int64 | uint64 | float64](byteCount Number) string {
	return humanize.Bytes(uint64(max(0, byteCount)))
}

func formatRate(bytesPerSecond float64) string { return formatBytes(bytesPerSecond) + "/s" }
