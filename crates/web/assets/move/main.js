// Runs at the API's address, with no token. It takes what this browser has stored there to this start's origin, and to no other.

import { origins } from "../common/origins.js";

const moved = JSON.stringify({ ticket: location.hash.slice(1), entries: { ...localStorage } });
location.replace(`${(await origins()).ofStart}/#moved=${encodeURIComponent(moved)}`);
