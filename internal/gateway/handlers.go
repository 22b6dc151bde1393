package gateway

import (
	"cmp"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"

	"github.com/nimbara/nimbara/client"
)

// handler executes the operation of a route.
type handler = func(controller, fiber.Ctx) (*controllers.Response, error)

// newReadHandler answers with the document that read returns.
func newReadHandler(read func(*request) (any, error)) handler {
	return func(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
		request := getRequest(ctx.RequestCtx())
		document, err := read(request)
		return &controllers.Response{Data: document}, request.convertVersionError(err)
	}
}

// newPropertyHandler is newReadHandler for a document that describes a part of client.BucketProperties.
func newPropertyHandler(describe func(*request, client.BucketProperties) (any, error)) handler {
	return newReadHandler(func(request *request) (any, error) {
		properties, err := request.getClient().GetBucketProperties(request.ctx, request.target.bucket)
		if err != nil {
			return nil, err
		}
		return describe(request, properties)
	})
}

// newWriteHandler answers with status and without a body.
func newWriteHandler(status int, write func(*request) error) handler {
	return func(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
		request := getRequest(ctx.RequestCtx())
		response := &controllers.Response{MetaOpts: &controllers.MetaOptions{Status: status}}
		return response, request.convertVersionError(write(request))
	}
}

func newDeleteHandler(write func(*request) error) handler {
	return newWriteHandler(http.StatusNoContent, write)
}

// newPutHandler passes the result of parse on the request's body to write. As in S3, an error of the bucket
// precedes one of the document.
func newPutHandler[Value any](status int, parse func(body []byte) (Value, error), write func(*request, Value) error,
) handler {
	return newWriteHandler(status, func(request *request) error {
		value, err := parse(request.http.Request.Body())
		if err != nil {
			return cmp.Or(request.checkBucket(), err)
		}
		return write(request, value)
	})
}

// checkBucket returns an error unless the request's bucket exists and its access key covers it.
func (request *request) checkBucket() error {
	_, err := request.getClient().GetBucket(request.ctx, request.target.bucket)
	return err
}
