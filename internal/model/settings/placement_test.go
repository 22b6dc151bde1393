package settings

import "testing"

func FuzzRetainedCapsSurviveTheirText(f *testing.F) {
	for _, text := range []string{"", "27,0", "80,40,2027-01-16T19:24:43Z", "27", "27,81", "27,6,soon", "-1,6"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		caps, err := parseRetainedCaps(text)
		if err != nil {
			return
		}
		if min(caps.Region, caps.Owner) < 0 || max(caps.Region, caps.Owner) > 80 {
			t.Fatalf("%q gave %+v, expected caps from 0 to 80", text, caps)
		}
		if parsed, err := parseRetainedCaps(caps.String()); err != nil || parsed.String() != caps.String() {
			t.Fatalf("%q gave %+v and error %v, expected %+v", caps, parsed, err, caps)
		}
	})
}
