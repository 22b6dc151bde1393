package piecerpc

import "context"

// Handler serves pieces. Its methods are called concurrently and may block. ctx
// ends when the client cancels the call or the connection closes. The handler
// checks each order, and keeps no argument after it returns.
type Handler interface {
	// Get serves one item; the server calls it for each item of a request in
	// turn. To succeed it calls output.Allocate, fills both slices and returns
	// StatusOK. With any other status the allocation is discarded.
	Get(ctx context.Context, priority Priority, item *GetItem, output Output) Status
	// Put stores all items, with one fsync, and sets results[i] for items[i]. A
	// result that is left unset is sent as StatusInternal.
	Put(ctx context.Context, priority Priority, items []PutItem, results []PutResult)
}

// InlineHandler is an optional extension of Handler. For a small single-item
// get the server calls TryGet on the connection's reading goroutine, which saves
// a goroutine and a thread wake-up.
type InlineHandler interface {
	// TryGet is like Handler.Get, but no other request of the connection is read
	// until it returns. If it would have to wait, it returns served == false, and
	// the server calls Get on another goroutine.
	TryGet(item *GetItem, output Output) (status Status, served bool)
}

// Output provides the memory for the result of one GetItem.
type Output interface {
	// Allocate returns adjacent uninitialized slices of the response, which the
	// handler must fill completely. A second call replaces the first. If status is
	// not StatusOK the handler returns it: dataSize exceeds the order's SizeLimit,
	// the response is full, or the server has no memory available.
	Allocate(dataSize, proofSize int) (data, proof []byte, status Status)
}
