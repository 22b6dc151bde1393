package feature

var (
	IsEncodingSupported = isEncodingSupported
	GetWireType         = getWireType
)
