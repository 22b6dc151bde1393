package dashboard

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
)

// minPasswordLength makes online guessing impractical without a lockout, which would
// let anyone deny the operator access.
const minPasswordLength = 16

// LoadOrCreatePassword reads the password in path. If the file does not exist, it
// creates it with a random password and mode 0600.
func LoadOrCreatePassword(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = atomicfile.Write(path, content)
	}
	password := strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	if err == nil {
		err = checkPassword(password)
	}
	if err != nil {
		return "", fmt.Errorf("password file %s: %w", path, err)
	}
	return password, nil
}

func checkPassword(password string) error {
	if len(password) < minPasswordLength {
		return fmt.Errorf("the password has %d characters, expected at least %d", len(password), minPasswordLength)
	}
	return nil
}

// requirePassword accepts any user name.
func requirePassword(password string, next http.Handler) http.Handler {
	expected := sha256.Sum256([]byte(password))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, given, _ := request.BasicAuth()
		if actual := sha256.Sum256([]byte(given)); subtle.ConstantTimeCompare(actual[:], expected[:]) != 1 {
			response.Header().Set("WWW-Authenticate", `Basic realm="Nimbara", charset="UTF-8"`)
			http.Error(
				response,
				"Enter any user name and the content of the dashboard's password file.",
				http.StatusUnauthorized,
			)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// formatHashSource returns the Content Security Policy source that admits exactly content.
func formatHashSource(content string) string {
	digest := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

// addSecurityHeaders lets a page use the embedded style sheet and script, and nothing else.
func addSecurityHeaders(next http.Handler) http.Handler {
	policy := fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; "+
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
		formatHashSource(styleSheet), formatHashSource(updateScript))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(response, request)
	})
}
