package storagenode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/nimbara/nimbara/internal/base/acceptretry"
)

const (
	// networkStatusTimeout covers all coordinators, and is below the default scrape timeout of Prometheus.
	networkStatusTimeout = 8 * time.Second
	statusPageTimeout    = 30 * time.Second
	statusPageHeader     = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="refresh" content="30">
<title>Nimbara storage node</title>
<style>
:root { color-scheme: light dark }
body { font: 16px/1.5 system-ui, sans-serif; max-width: 56rem; margin: 2rem auto; padding: 0 1rem }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; vertical-align: top; padding: .4rem 1rem .4rem 0; border-bottom: 1px solid #8884 }
th { white-space: nowrap }
td { overflow-wrap: anywhere }
.problem { color: light-dark(#b3261e, #ff8a80); font-weight: 600 }
</style>
<h1>Nimbara storage node</h1>
<table>
`
	statusPageFooter = "</table>\n<p><a href=\"status.json\">JSON</a> · <a href=\"metrics\">Metrics</a></p>\n</html>\n"
)

// serveStatusPage serves the read-only status page until ctx ends.
func (n *node) serveStatusPage(ctx context.Context, listener net.Listener) error {
	getStatus := func(request *http.Request) Status {
		ctx, cancel := context.WithTimeout(request.Context(), networkStatusTimeout)
		defer cancel()
		return n.buildStatus(ctx, n.session.Load(), n.takeSnapshot(), true)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writeStatusPage(writer, getStatus(request))
	})
	routes.HandleFunc("GET /status.json", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getStatus(request)) // It fails only if the client has left.
	})
	routes.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		newMetricsHandler(getStatus(request)).ServeHTTP(writer, request)
	})
	server := &http.Server{
		Handler:     requireLoopbackHost(routes),
		ReadTimeout: statusPageTimeout, WriteTimeout: statusPageTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(acceptretry.Listener{Listener: listener}); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the status page: %w", err)
	}
	return nil
}

// requireLoopbackHost keeps a web site from reading the page through a DNS name that
// it resolves to the loopback address.
func requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		if !isLoopbackHost((&url.URL{Host: request.Host}).Hostname()) {
			http.Error(writer, "the Host header is not localhost or a loopback address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func writeStatusPage(writer io.Writer, status Status) {
	fmt.Fprint(writer, statusPageHeader)
	for _, row := range status.listRows() {
		attributes := ""
		if row.isProblem {
			attributes = ` class="problem"`
		}
		if row.detail != "" {
			attributes += ` title="` + html.EscapeString(row.detail) + `"`
		}
		fmt.Fprintf(
			writer,
			"<tr%s><th scope=\"row\">%s</th><td>%s</td></tr>\n",
			attributes,
			html.EscapeString(row.label),
			html.EscapeString(row.value),
		)
	}
	fmt.Fprint(writer, statusPageFooter)
}
