package config

import "testing"

func TestGatewayDomainIsNormalizedOrRefused(t *testing.T) {
	for _, domain := range []string{"s3.example.test", "S3.example.test", "s3.example.test.", "s3.example.test:7180"} {
		gateway := Gateway{Domain: domain}
		if err := gateway.normalizeDomain(); err != nil || gateway.Domain != "s3.example.test" {
			t.Errorf("domain %q became %q with error %v, expected s3.example.test", domain, gateway.Domain, err)
		}
	}
	for _, domain := range []string{"*.s3.example.test", ".s3.example.test", "https://s3.example.test", "s3.test/"} {
		if gateway := (Gateway{Domain: domain}); gateway.normalizeDomain() == nil {
			t.Errorf("domain %q was accepted, expected an error", domain)
		}
	}
}
