// Draws the sites on an ellipse, with their nodes and the links between them.

const NODE_HEIGHT = 28;
const NODE_GAP = 8;
const NODES_PER_ROW = 3;
const SITE_TITLE_HEIGHT = 26;
const CHARACTER_WIDTH = 8;

function getNodeState(cluster, node) {
  if (node.name === cluster.master) return "master";
  if (cluster.quorum.includes(node.name)) return "quorum";
  if (node.role === "unreachable") return "unreachable";
  return node.can_serve ? "serving" : "recovering";
}

function layOutSites(cluster) {
  const nodeWidth = 32 + CHARACTER_WIDTH * Math.max(...cluster.nodes.map(node => node.name.length));
  const names = [...new Set(cluster.nodes.map(node => node.site))].sort();
  const sites = names.map(name => {
    const nodes = cluster.nodes.filter(node => node.site === name);
    const nodesWidth = Math.min(nodes.length, NODES_PER_ROW) * (nodeWidth + NODE_GAP) - NODE_GAP;
    const width = Math.max(nodesWidth, CHARACTER_WIDTH * name.length + 24) + 2 * NODE_GAP;
    const height = SITE_TITLE_HEIGHT + Math.ceil(nodes.length / NODES_PER_ROW) * (NODE_HEIGHT + NODE_GAP);
    return {name, nodes, nodeWidth, nodesWidth, width, height};
  });
  const scale = Math.max(sites.length / 3, 1);
  const radiusX = scale * (Math.max(...sites.map(site => site.width)) + 90);
  const radiusY = scale * (Math.max(...sites.map(site => site.height)) + 48);
  return sites.map((site, index) => {
    const angle = Math.PI * ((2 * index - 1) / sites.length);
    return {...site, x: radiusX * Math.sin(angle), y: -radiusY * Math.cos(angle)};
  });
}

// A rounded rectangle around (x, y).
const drawBox = (x, y, width, height) => createSvg("rect", {x: x - width / 2, y: y - height / 2, width, height, rx: 7});

function drawSite(cluster, site) {
  const top = site.y - site.height / 2;
  const nodes = site.nodes.map((node, index) => {
    const x = site.x + (site.nodeWidth - site.nodesWidth) / 2 + (index % NODES_PER_ROW) * (site.nodeWidth + NODE_GAP);
    const y = top + SITE_TITLE_HEIGHT + NODE_HEIGHT / 2 + Math.floor(index / NODES_PER_ROW) * (NODE_HEIGHT + NODE_GAP);
    return createSvg("g", {class: `node ${getNodeState(cluster, node)}`},
                     drawBox(x, y, site.nodeWidth, NODE_HEIGHT), createSvg("text", {x, y}, node.name));
  });
  return createSvg("g", {class: "site"}, drawBox(site.x, site.y, site.width, site.height),
                   createSvg("text", {x: site.x, y: top + SITE_TITLE_HEIGHT / 2}, `site ${site.name}`), ...nodes);
}

// The label is the least round trip that a node of either site measures to a node of the other.
function drawLink(cluster, first, second) {
  const listRoundTrips = (from, to) =>
    from.nodes.flatMap(node => to.nodes.map(peer => node.peer_round_trips_ms[peer.name]));
  const roundTrips = [...listRoundTrips(first, second), ...listRoundTrips(second, first)].filter(Number.isFinite);
  const hasNode = (site, names) => site.nodes.some(node => names.includes(node.name));
  const carriesQuorum = [first, second].every(site => hasNode(site, cluster.quorum)) &&
                        [first, second].some(site => hasNode(site, [cluster.master]));
  const isUp = roundTrips.length > 0;
  const [x, y] = [(first.x + second.x) / 2, (first.y + second.y) / 2];
  return createSvg("g", {class: `link ${!isUp ? "unreachable" : carriesQuorum ? "quorum" : ""}`},
                   createSvg("line", {x1: first.x, y1: first.y, x2: second.x, y2: second.y}), drawBox(x, y, 62, 20),
                   createSvg("text", {x, y}, isUp ? formatMilliseconds(Math.min(...roundTrips)) : "down"));
}

function drawTopology(cluster) {
  const sites = layOutSites(cluster);
  const svg = document.getElementById("topology");
  svg.replaceChildren(
    ...sites.flatMap((first, index) => sites.slice(index + 1).map(second => drawLink(cluster, first, second))),
    ...sites.map(site => drawSite(cluster, site)));
  const {x, y, width, height} = svg.getBBox();
  fillElement(svg, {viewBox: `${x - 2} ${y - 2} ${width + 4} ${height + 4}`, height: height + 4}, []);
}
