package pki

import "testing"

const recordedAuthority = `-----BEGIN CERTIFICATE-----
MIIBczCCASWgAwIBAgIUXgehX3giBQb28O9zX4lb8AWW8rMwBQYDK2VwMDUxMzAx
BgNVBAMTKk5pbWJhcmEgY2x1c3RlciBQWVY3QUNKSVBMWkxQUkUzMklTVEg1QlRO
STAgFw0yNjAxMDgwNjA1MDBaGA8yMDU2MTIzMTA2MDUwMFowNTEzMDEGA1UEAxMq
TmltYmFyYSBjbHVzdGVyIFBZVjdBQ0pJUExaTFBSRTMySVNUSDVCVE5JMCowBQYD
K2VwAyEAphEz4tnJ/nXS7bHS261N5OpsCF0TCFQzl9ukNBsL5b6jRTBDMA4GA1Ud
DwEB/wQEAwICBDASBgNVHRMBAf8ECDAGAQH/AgEAMB0GA1UdDgQWBBSyPbo+O6Mb
x28ceeymOCi307bZDDAFBgMrZXADQQDJOZYzhiEvwpqhDW3k29gy9N3PBxk7rQbS
mYw9187jIPaUJ29FoZh3ThgZ6AAVDF/lU6IQsU6kdfIoJj2a7aUI
-----END CERTIFICATE-----
`

func TestClusterIDMatchesRecordedManifests(t *testing.T) {
	const expected = "2ef9b2a7b2f08dca009398ad61260e0d"
	if actual, err := GetClusterID([]byte(recordedAuthority)); err != nil || actual != expected {
		t.Fatalf("GetClusterID returned %q and error %v, expected %q", actual, err, expected)
	}
}
