package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/controllers"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// accountParameter selects the calls of customers who reach only the gateway. They are not part of S3.
const accountParameter = "nimbara"

const (
	operationListKeys  = "nimbara_ListKeys"
	operationRevokeKey = "nimbara_RevokeKey"
)

type accountCall struct{ method, name string }

var accountRoutes = map[accountCall]route{
	{http.MethodGet, "usage"}:       {accountParameter, "nimbara_GetUsage", newJSONHandler((*request).getUsage)},
	{http.MethodGet, "keys"}:        {accountParameter, operationListKeys, newJSONHandler((*request).listKeys)},
	{http.MethodPost, "create-key"}: {accountParameter, "nimbara_CreateKey", newJSONHandler((*request).createKey)},
	{http.MethodPost, "rotate-key"}: {accountParameter, "nimbara_RotateKey", newJSONHandler((*request).rotateKey)},
	{http.MethodPost, "revoke-key"}: {accountParameter, operationRevokeKey, newJSONHandler((*request).revokeKey)},
}

func findAccountRoute(request *fasthttp.Request) (route, error) {
	query := request.URI().QueryArgs()
	selected, found := accountRoutes[accountCall{string(request.Header.Method()), string(query.Peek(accountParameter))}]
	// This also refuses a presigned URL, whose holder could choose the body.
	if !found || query.Len() != 1 {
		return route{}, newArgumentError("Expected GET /?nimbara=usage or keys, or POST /?nimbara=create-key, " +
			"rotate-key or revoke-key, without other parameters.")
	}
	return selected, nil
}

func newJSONHandler(call func(*request) (any, error)) handler {
	return func(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
		request := getRequest(ctx.RequestCtx())
		result, err := call(request)
		if errors.Is(err, client.ErrPermissionDenied) && errors.Is(findS3Error(err), errAccessDenied) {
			err = newAPIError(http.StatusForbidden, errAccessDenied.Code, err.Error()) // It names the exceeded limit.
		}
		if err != nil {
			return &controllers.Response{}, request.convertError(err)
		}
		document, err := json.Marshal(result)
		if err == nil {
			err = request.setBody(fiber.MIMEApplicationJSON, append(document, '\n'))
		}
		request.http.Response.Header.Set("Cache-Control", "no-store")
		return &controllers.Response{}, err
	}
}

// decodeJSON refuses an unknown field, because a misspelled restriction would give a wider key.
func decodeJSON(body []byte, document any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return newArgumentError("The body is not a valid JSON document for this call: %.200s", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newArgumentError("The body continues after its JSON document.")
	}
	return checkJSONFields(body)
}

// checkJSONFields refuses the fields of a valid document that encoding/json ignores: one that is or contains null,
// and one that a later field repeats in any case.
func checkJSONFields(body []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return newArgumentError("The body is not a JSON object.")
	}
	var names []string
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if slices.ContainsFunc(names, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
			return newArgumentError("The field %.64q is repeated.", name)
		}
		names = append(names, name)
		var value any
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		elements, _ := value.([]any)
		if value == nil || slices.Contains(elements, nil) {
			return newArgumentError("The field %.64q has null, expected a value. Omit the field for its default.", name)
		}
	}
	return nil
}

func parseKeyScope(body []byte) (scope client.KeyScope, err error) {
	var document struct {
		Permissions []string `json:"permissions"`
		Buckets     []string `json:"buckets"`
		Prefix      *string  `json:"prefix"`
		Expires     *string  `json:"expires"`
	}
	if err := decodeJSON(body, &document); err != nil {
		return scope, err
	}
	scope = client.KeyScope{Permissions: document.Permissions, Buckets: document.Buckets}
	if document.Prefix != nil {
		scope.Prefix = *document.Prefix
	}
	// An unset variable of a script must not remove a restriction.
	if len(scope.Permissions) == 0 || document.Prefix != nil && scope.Prefix == "" ||
		scope.Buckets != nil && len(scope.Buckets) == 0 {
		return scope, newArgumentError("permissions is required, and no field may be empty.")
	}
	if document.Expires == nil {
		return scope, nil
	}
	if scope.Lifetime, err = settings.ParseDuration(*document.Expires); err != nil || scope.Lifetime <= 0 {
		return scope, newArgumentError("expires is %.64q, expected a positive duration such as 12h or 90d.", *document.Expires)
	}
	return scope, nil
}

func (request *request) getUsage() (any, error) { return request.getClient().GetUsage(request.ctx) }

func (request *request) listKeys() (any, error) { return request.getClient().ListKeys(request.ctx) }

func (request *request) createKey() (any, error) {
	scope, err := parseKeyScope(request.http.Request.Body())
	if err != nil {
		return nil, err
	}
	return request.getClient().CreateKey(request.ctx, scope)
}

type keyReference struct {
	AccessKey string `json:"access_key"`
}

func (request *request) rotateKey() (any, error) {
	document := struct {
		keyReference
		Grace string `json:"grace"`
	}{Grace: "24h"}
	if err := decodeJSON(request.http.Request.Body(), &document); err != nil {
		return nil, err
	}
	grace, err := settings.ParseDuration(document.Grace)
	if err != nil {
		return nil, newArgumentError("grace is %.64q, expected a duration such as 0s, 24h or 7d.", document.Grace)
	}
	return request.getClient().RotateKey(request.ctx, document.AccessKey, grace)
}

func (request *request) parseRevocation() (document keyReference, err error) {
	err = decodeJSON(request.http.Request.Body(), &document)
	return document, err
}

func (request *request) revokeKey() (any, error) {
	document, err := request.parseRevocation()
	if err != nil {
		return nil, err
	}
	return document, request.getClient().RevokeKey(request.ctx, document.AccessKey)
}
