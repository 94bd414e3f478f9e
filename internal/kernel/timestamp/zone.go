package timestamp

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// zonePattern has the groups sign, hours and minutes, and hours and minutes again. Three digits may count minutes, and so are no offset.
var zonePattern = regexp.MustCompile(`^(?:Z|UTC|GMT|(?:UTC|GMT)? ?([+-]) ?(?:(\d\d?)(?::(00|15|30|45)|[.,]00?)?|(\d\d)(00|15|30|45)))$`)

// ParseZone returns the name "UTC" or one such as "+05:30", or "" if text is no fixed offset. Named zones are not
// supported, because their rules would differ between the replicas' machines.
func ParseZone(text string) (name string, offsetMs int64) {
	match := zonePattern.FindStringSubmatch(normalize(strings.TrimSpace(text)))
	if match == nil {
		return "", 0
	}
	switch offset, _ := time.ParseDuration(fmt.Sprintf("%s0%sh0%sm", match[1], match[2]+match[4], match[3]+match[5])); {
	case offset == 0:
		return "UTC", 0
	case offset.Abs() >= 15*time.Hour:
		return "", 0
	default:
		return time.Time{}.In(time.FixedZone("", int(offset/time.Second))).Format("-07:00"), offset.Milliseconds()
	}
}
