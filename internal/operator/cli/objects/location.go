package objects

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

const scheme = "nimbara://"

// remotePath is a bucket and a key or prefix. The key is taken literally, without
// percent-decoding.
type remotePath struct {
	bucket, key string
}

func isRemote(argument string) bool { return strings.HasPrefix(argument, scheme) }

func parseRemotePath(argument string) (remotePath, error) {
	rest, hasScheme := strings.CutPrefix(argument, scheme)
	bucket, key, _ := strings.Cut(rest, "/")
	if !hasScheme || bucket == "" {
		return remotePath{}, fmt.Errorf("argument is %q, expected %sBUCKET/KEY", argument, scheme)
	}
	return remotePath{bucket: bucket, key: key}, nil
}

func parseObjectPath(argument string) (remotePath, error) {
	path, err := parseRemotePath(argument)
	if err == nil && path.key == "" {
		err = fmt.Errorf("argument %q has no key, expected %sBUCKET/KEY", argument, scheme)
	}
	return path, err
}

func parseBucketName(argument string) (string, error) {
	path, err := parseRemotePath(argument)
	if err != nil || path.key != "" {
		return "", fmt.Errorf("argument is %q, expected %sBUCKET", argument, scheme)
	}
	return path.bucket, nil
}

func (path remotePath) String() string { return scheme + path.bucket + "/" + path.key }

func (path remotePath) isDirectory() bool { return path.key == "" || strings.HasSuffix(path.key, "/") }

// toDirectory appends a slash, so that the prefix "logs" does not match "logs-old".
func (path remotePath) toDirectory() remotePath {
	if !path.isDirectory() {
		path.key += "/"
	}
	return path
}

func (path remotePath) appendName(name string) remotePath {
	return remotePath{bucket: path.bucket, key: path.key + name}
}

func (path remotePath) getBaseName() string { return path.key[strings.LastIndex(path.key, "/")+1:] }

// quoteIfUnprintable keeps control characters in a key from reaching the terminal.
func quoteIfUnprintable(text string) string {
	if strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(character rune) bool {
		return !unicode.IsPrint(character)
	}) {
		return strconv.Quote(text)
	}
	return text
}
