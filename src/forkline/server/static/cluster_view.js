import { fetchCluster } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createRegion,
  createTable,
  createWarning,
} from "./dom.js";
import { MISSING, formatBytes, formatCount } from "./format.js";

function createReplicaColumn(heading, field, format = formatCount) {
  return [heading, (node) => (node.replica ? format(node.replica[field]) : MISSING), "number"];
}

function renderStates(node) {
  const activities = [node.is_draining && "draining", node.replica?.is_scrubbing && "scrubbing"];
  return [node.state, ...activities.filter(Boolean)].map(createBadge);
}

const COLUMNS = [
  ["Node", (node) => [node.name, createElement("small", {}, node.url)]],
  ["State", renderStates, "badges"],
  ["Zone", (node) => node.zone ?? MISSING],
  createReplicaColumn("Open runs", "open_run_count"),
  createReplicaColumn("Recovering runs", "recovering_run_count"),
  createReplicaColumn("Archives", "archive_count"),
  createReplicaColumn("Missing archives", "missing_archive_count"),
  createReplicaColumn("Archive size", "archive_bytes", formatBytes),
  createReplicaColumn("Log size", "log_bytes", formatBytes),
  createReplicaColumn("Free disk", "free_bytes", formatBytes),
  createReplicaColumn("Checksum failures", "corruption_count"),
];

const renderNodes = (nodes) => createTable(COLUMNS, nodes, (node) => node.name);

function renderCluster(cluster, isStale) {
  if (isStale) {
    const nodes = cluster.nodes.map((node) => ({ ...node, state: "unknown" }));
    return [
      createElement("h1", {}, "Cluster", createBadge("unknown")),
      createCard("Nodes", "As of the last update.", renderNodes(nodes)),
    ];
  }
  const readyCount = cluster.nodes.filter((node) => node.state === "ready").length;
  const metadata = cluster.is_metadata_available
    ? "The metadata store is available."
    : "The metadata store is unavailable, so runs cannot be created or sealed.";
  return [
    createElement("h1", {}, "Cluster", createBadge(cluster.is_healthy ? "healthy" : "degraded")),
    [...cluster.problems, ...cluster.warnings].map((text) => createWarning(text)),
    createCard(
      "Nodes",
      `${readyCount} of ${cluster.nodes.length} nodes ready. Each run is stored on ${cluster.replication_factor} nodes. ${metadata}`,
      renderNodes(cluster.nodes),
    ),
  ];
}

export function createClusterView() {
  const region = createRegion(renderCluster);
  let cluster = null;
  async function refresh(signal) {
    cluster = await fetchCluster(signal);
    region.update(cluster, false);
  }
  const markStale = () => cluster && region.update(cluster, true);
  return { title: "Cluster", element: region.element, refresh, markStale };
}
