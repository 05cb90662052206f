// The simulator's page: asks how the mesh stands, again and again, and draws the answer.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { explain, languageButtons, loadTexts, t } from "../common/text.js";
import { drawMap } from "./map.js";
import { agreement, chosenNode, doubleSpend, switches } from "./panel.js";

// Each look asks every node, so a large mesh is looked at less often.
const PAUSE_MS = 100;
const PAUSE_MS_A_NODE = 3;
const RETRY_MS = 1000;

const part = (selector) => document.querySelector(selector);
let mesh, map, chosen, trouble, refusal;

async function act(path, method, body) {
  refusal = await request(path, { method, body }).then(() => null, (error) => error);
  draw();
}

const actions = {
  switchLinks: (links, cut) => act("links", "PUT", { links, cut }),
  switchPace: (slow) => act("pace", "PUT", { slow }),
  switchNode: (node, running) => act(`nodes/${node}`, "PUT", { running }),
  // The second click of a double click would be refused, since the first is under way.
  stage: (event) => event.detail < 2 && act("double-spend", "POST"),
  choose(node) {
    chosen = node;
    draw();
  },
};

function draw() {
  show(part("#notices"), (trouble ?? refusal) && note("bad", "alone", explain(trouble ?? refusal)));
  show(part("#agreement"), mesh && !trouble && agreement(mesh));
  if (!mesh) return;
  if (!map) {
    map = drawMap(mesh, actions);
    part("main").append(map.picture);
  }
  map.update(mesh, chosen);
  showEach(part("#spend"), doubleSpend(mesh, actions));
  showEach(part("#switches"), switches(mesh, actions));
  showEach(part("#chosen"), chosenNode(mesh, chosen, actions));
}

/** `show` for each child alone, so that a figure that changes does not take the button beside it from under a click. */
function showEach(parent, children) {
  const fresh = children.flat().filter(Boolean);
  if (fresh.length !== parent.children.length) return show(parent, fresh);
  fresh.forEach((child, place) => child.isEqualNode(parent.children[place]) || parent.children[place].replaceWith(child));
}

await loadTexts("sim");
const logo = h("img", { src: "/assets/common/icon.svg", alt: "" });
show(part("header"), logo, h("h1.grow", {}, t("sim-title")), h("div", { id: "agreement", role: "status" }), languageButtons());
for (;;) {
  try {
    [mesh, trouble] = [await call("mesh"), null];
  } catch (error) {
    trouble = error;
  }
  draw();
  await new Promise((resume) => setTimeout(resume, trouble ? RETRY_MS : PAUSE_MS + PAUSE_MS_A_NODE * mesh.nodes.length));
}
